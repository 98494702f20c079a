# Helpers for the transcripts that have a network of their own. The fleets in testing/samples need one, as their ports are fixed.
. crates/tools/cordon/tests/transcripts/fleet.sh
ip link set lo up

# sample VERSION: goes to a new copy of what that version stored.
sample() {
    cd "$(mktemp -d)"
    cp -rLT "$source/testing/samples/$1" .
    find . -name "*.toml" -exec sed -i "s|/tmp/cordon-sample|$PWD|" {} +
}
# shows FILE [FIELD]...: the JSON on standard input has all that shown/FILE has, or those fields of it. It may have more
# fields and later items. Times and signers are left out, since they depend on which host was asked, and so is
# the version that a host runs now.
shows() {
    python3 -c 'import json, sys
def compare(new, old, path):
    if isinstance(old, dict):
        for key in old:
            if key not in ("time", "timeline", "signers", "certificate", "round", "version") and not key.endswith("_at_us"):
                compare(new[key], old[key], f"{path}.{key}")
    elif isinstance(old, list):
        for at, item in enumerate(old):
            compare(new[at], item, f"{path}[{at}]")
    else:
        assert new == old, f"{path} was {old}, and is {new}"
old = json.load(open("shown/" + sys.argv[1]))
compare(json.load(sys.stdin), {field: old[field] for field in sys.argv[2:]} or old, sys.argv[1])' "$@"
}
# attack HOST check|detections SERVICE BUG: a check sends another variant than a detection, and reports nothing.
attack() { post $1 $3 "$2?report=false" "$source/services/$3/attack/$4/0$([ $2 = check ] && echo 1 || echo 0)"; }
says() { local text=$1; shift; [[ $("$@" 2>/dev/null) == *"$text"* ]]; }
# logs COUNT: the log has that many signatures.
logs() { (($(cordon log 2>/dev/null | grep -c ' signature ') == $1)); }
# approve: Bob approves the one draft that there is.
approve() { cordon approve ./*.command --config bob.toml; rm -f ./*.command; }
