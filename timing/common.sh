# What the scripts here share. Each line that they print has the interface, what was timed, and its
# wall milliseconds. CPU milliseconds follow for the library and the command, and bytes for the API.
here=$(cd "$(dirname "$0")" && pwd)
jar=$here/../target/launcher/blindrelay.jar
export PATH="$here/..:$PATH" BLINDRELAY_HOME=admin BLINDRELAY_PASSPHRASE='timing runs'

# usage: begin NEW_DIR PROGRAM...
begin() {
  blindrelay --version >&2
  mkdir "$1" && cd "$1"
  trap 'jobs -p | xargs -r kill; wait; [[ ! -d c ]] || blindrelay cluster down --dir c >&2' EXIT
  shift
  javac -d classes -cp "$jar" "$here/Timer.java" "${@/#/$here/}"
  blindrelay org create Tidewater >org.json 2>said
  export BLINDRELAY_RECOVERY_CODE=$(sed -n 's/^Recovery code: //p' said)
}

start_cluster() {
  blindrelay cluster up --dir c --nodes 3 --base-port "$1" --org org.json >&2
  blindrelay org connect c/cluster.json >&2
}

# usage: start_app PORT OPTION...
start_app() {
  app=$BLINDRELAY_HOME/app
  rm -f "$app/header"
  blindrelay app --no-open --port "$@" >app.log 2>&1 &
  until [[ -s $app/header && -S $app/socket ]]; do kill -0 $! && sleep 0.2 || return 1; done
}

stop_app() { kill $! && { wait $! || true; }; }

# usage: library [JVM_OPTION] CLASS ARGUMENT...
library() { java -XX:-DontCompileHugeMethods -cp "$jar:classes" "$@" | sed 's/^/library\t/'; }

# usage: once NAME ARGUMENT...   It leaves the command's output in the file "out".
once() {
  local TIMEFORMAT='%R %U %S' times
  times=$({ time blindrelay "${@:2}" >out 2>err; } 2>&1) || { echo "$1 failed: $(<err)" >&2 && return 1; }
  awk -v name="$1" '{ printf "command\t%s\t%d\t%d\n", name, $1 * 1000, ($2 + $3) * 1000 }' <<<"$times"
}

# usage: api NAME PATH CURL_OPTION...   It leaves the answer in the file "out".
api() {
  rm -f out # Otherwise curl would be timed while it freed the last answer.
  curl -fsS -o out -w '%{time_total} %{size_download}\n' --unix-socket "$app/socket" -H "@$app/header" \
    "$(<"$app/url")/v1/$2" "${@:3}" | awk -v name="$1" '{ printf "api\t%s\t%d\t%d\n", name, $1 * 1000, $2 }'
}
