# Sourced by the launchers: exports JAVA_HOME as a JDK of version 25 or later, or exits.

is_supported_jdk() {
  local version
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null)
  [ -x "$1/bin/java" ] && [ "${version:-0}" -ge 25 ]
}

find_java_home() {
  local candidate on_path
  on_path=$(dirname "$(dirname "$(readlink -f "$(command -v java || echo /nonexistent)")")")
  for candidate in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      echo "$candidate"
      return 0
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_java_home); then
  echo "Convoy needs JDK 25 or later and found none in JAVA_HOME, PATH or the usual directories." >&2
  echo "Install one (https://adoptium.net) and set JAVA_HOME to it." >&2
  exit 1
fi
export JAVA_HOME
