# Sourced by the launchers after they have set root and JAVA_HOME.

# Prints the path of the ahead-of-time cache of these jars, this JDK and these options.
# The JVM would take classes from a cache although the jars hold others, so the name has their checksum.
find_aot_cache() {
  local jars=("$root"/cli/target/*.jar "$root"/cli/target/lib/*.jar)
  if [ -d "$root/lib" ]; then jars=("$root"/lib/*.jar); fi
  echo "$root/aot/node-$(cat "${jars[@]}" "$JAVA_HOME/release" "$root"/bin/*.options | cksum | tr ' ' -).aot"
}
