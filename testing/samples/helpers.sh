# What `make` and `make-restored` share. They set `program`, `top` and `scratch`.
cordon() { "$program" "$@"; }
start() { for n; do "$program" agent --config host$n/agent.toml 2>>"$scratch/log" & pid[n]=$!; done; }
stop() { for n; do kill ${pid[n]}; wait ${pid[n]}; unset 'pid[n]'; done; }
settle() { cordon status --wait >/dev/null; }
eventually() { local end=$((SECONDS + 60)); until "$@"; do ((SECONDS < end)) || return; done; }
get() { curl -sS --unix-socket host$1/api.sock "http://host$2"; echo; }
# post HOST check|detections SERVICE BUG VARIANT
post() { curl -sS --unix-socket host$1/api.sock --data-binary "@$top/services/$3/attack/$4/$5" "http://host/v1/services/$3/$2"; }
says() { local text=$1; shift; [[ $("$@") == *"$text"* ]]; }
confirm() { post 7 detections "$@" 00; eventually says '"entry"' post 7 'check?report=false' "$@" 01; settle; }
entry() { post 7 'check?report=false' "$@" 01 | grep -oP '"entry":\K\d+'; }

# keep OUT: adds the present folder's files to OUT.
keep() {
    # Compiled code is a cache for one processor, and sockets are not files.
    find . -name code -prune -exec rm -r {} +
    find . -type s -delete
    # Every host has the same builds, of a megabyte each. One copy of each stays, and the tests follow the links to it.
    mkdir -p builds
    find . -path ./builds -prune -o -name '*.module' -print | while read -r file; do
        cp -n "$file" builds
        cmp "$file" "builds/${file##*/}"
        ln -sfr "builds/${file##*/}" "$file"
    done
    cp -rT . "$1"
}
