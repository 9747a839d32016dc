# Functions shared by the scripts in this directory. The caller sets `root` to the directory above it.

# In the C locale, which also replaces one that is not installed, the JVM cannot decode a path that is not ASCII.
case $(locale charmap 2>/dev/null) in
ANSI_X3.4-1968 | "") export LC_ALL=C.UTF-8 ;;
esac

fail() {
    echo "hexmoor: $*" >&2
    exit 1
}

# Exports JAVA_HOME as the first Java installation of version 25 or later.
export_java_home() {
    local candidate line java_on_path=""
    if command -v java >/dev/null; then
        java_on_path=$(readlink -f "$(command -v java)")
    fi
    for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/jdk* \
        /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
        [[ -x $candidate/bin/java && -r $candidate/release ]] || continue
        while IFS= read -r line; do
            if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
                export JAVA_HOME=$candidate
                return
            fi
        done <"$candidate/release"
    done
    fail "found no JDK 25 or later; install one or set JAVA_HOME"
}

run_maven() {
    command -v mvn >/dev/null || fail "building needs Maven 3.8 or later, and mvn is not on PATH"
    (cd "$root" && MAVEN_OPTS="-Djansi.noreset=true ${MAVEN_OPTS:-}" mvn -B -ntp "$@")
}

# Puts program $1 on PATH. If it is missing, installs conda-forge's package $2 in the user's cache directory.
require_program() {
    local prefix=${XDG_CACHE_HOME:-$HOME/.cache}/hexmoor/$2
    export PATH=$PATH:$prefix/bin
    command -v "$1" >/dev/null && return
    command -v micromamba >/dev/null || fail "the tests need $1 on PATH, or micromamba to install it"
    micromamba create -y -q -p "$prefix" -c conda-forge "$2" >&2
}

# Compiles the testing module into target/$1, and sets `class_path` for it. $2 is Maven's scope: runtime or test.
compile_testing_module() {
    local build=target/$1 scope=$2
    local output=$root/testing/$build
    run_maven -q -pl testing -am -Dhexmoor.buildDirectory="$build" test-compile \
        dependency:build-classpath -DincludeScope="$scope" -Dmdep.outputFile="$build/classpath" >&2
    class_path=$output/classes:$(<"$output/classpath")
    if [[ $scope == test ]]; then
        class_path=$output/test-classes:$class_path
    fi
}

# Sets `library_directory` to the jars of the current sources, and builds them if necessary. A build is named by the
# hash of its sources and never changes, so a rebuild cannot replace the jars of a running node.
find_or_build_libraries() {
    if [[ ! -f $root/pom.xml ]]; then
        library_directory=$root/lib
        return
    fi
    local builds=$root/target/builds source_hash
    source_hash=$(cd "$root" && find pom.xml {protocol,client,server,migration,cli}/{pom.xml,src/main} -type f -print0 2>/dev/null |
        LC_ALL=C sort -z | xargs -0 cksum | cksum) || true
    library_directory=$builds/${source_hash// /-}
    [[ -d $library_directory ]] && return
    mkdir -p "$builds"
    (
        if command -v flock >/dev/null; then flock 9; fi
        [[ -d $library_directory ]] && exit
        echo "hexmoor: building" >&2
        rm -rf "$root"/cli/target/launcher/{dependency,hexmoor-cli-*.jar} "$builds/staging"
        if ! run_maven -q -pl cli -am -Dmaven.test.skip -Dhexmoor.buildDirectory=target/launcher package \
            </dev/null >"$builds/build.log" 2>&1; then
            head -n 20 "$builds/build.log" >&2
            fail "the build failed; see $builds/build.log"
        fi
        mkdir "$builds/staging"
        cp "$root"/cli/target/launcher/{dependency/*.jar,hexmoor-cli-*.jar} "$builds/staging"
        mv "$builds/staging" "$library_directory"
        ls -dt "$builds"/*-* | tail -n +9 | while IFS= read -r old_build; do rm -rf "$old_build"; done
    ) 9>"$builds/lock"
}
