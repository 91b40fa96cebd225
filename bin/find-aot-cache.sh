# Sourced by the launchers after they have set root and JAVA_HOME.

# Prints the heap size that CONVOY_JAVA_OPTS sets, in MiB, or 0.
read_heap_mib() {
  local option heap_mib=0
  for option in ${CONVOY_JAVA_OPTS:-}; do
    case $option in
      -Xmx*[gG]) heap_mib=$((10#${option//[!0-9]/} * 1024)) ;;
      -Xmx*[mM]) heap_mib=$((10#${option//[!0-9]/})) ;;
    esac
  done
  echo "$heap_mib"
}

# Prints ZGC if a node with CONVOY_JAVA_OPTS uses that collector (bin/low-pause.options), and G1GC otherwise.
select_collector() {
  case ${CONVOY_JAVA_OPTS:-} in
    *+UseZGC*) echo ZGC ;;
    *+UseG1GC* | *+UseSerialGC* | *+UseParallelGC* | *+UseShenandoahGC*) echo G1GC ;;
    *) if (($(read_heap_mib) >= 4096)); then echo ZGC; else echo G1GC; fi ;;
  esac
}

# Prints the path of the ahead-of-time cache of these jars, this JDK, these options and the collector $1.
# The JVM would take classes from a cache although the jars hold others, so the name has their checksum.
find_aot_cache() {
  local jars=("$root"/cli/target/*.jar "$root"/cli/target/lib/*.jar)
  if [ -d "$root/lib" ]; then jars=("$root"/lib/*.jar); fi
  echo "$root/aot/node-$1-$(cat "${jars[@]}" "$JAVA_HOME/release" "$root"/bin/*.options | cksum | tr ' ' -).aot"
}
