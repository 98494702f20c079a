# container NAME USER FOLDERS [VARIABLE=VALUE]... COMMAND...: runs a command as daemonset.yml would, on the machine's network.
# Each of FOLDERS is FROM:TO:rw or FROM:TO:ro. The command is process 1, with mounts of its own and no privileges.
# Plain namespaces stand in for an engine, so this needs root.
container() {
    local name=$1 user=$2 folders=($3)
    shift 3
    mkdir -p $name.layer
    sh -c 'echo $$ >$0.pid; exec "$@"' $name unshare --mount --pid --fork --kill-child --mount-proc bash -ec '
        mount -t tmpfs tmpfs $0.layer
        mkdir -p $0.layer/{etc,var/lib,srv,opt}
        cp /etc/ld.so.cache $0.layer/etc
        cp "$3" $0.layer/opt
        touch $0.layer/opt/cordon
        mount --bind "$(command -v cordon)" $0.layer/opt/cordon
        for folder in $2; do
            IFS=: read -r from to mode <<<$folder
            mount --mkdir --bind -o $mode $from $0.layer$to
        done
        for top in etc var/lib srv opt; do mount --no-canonicalize --rbind $0.layer/$top /$top; done
        cd / && mount -t tmpfs -o ro tmpfs /tmp
        PATH=/opt:/usr/bin exec setpriv --reuid $1 --regid $1 --groups 7400 --no-new-privs --pdeathsig keep env -u TMPDIR "${@:4}"
    ' $name $user "${folders[*]}" "$source/packaging/container/cordon-container" "$@"
}

# end_container NAME: kills all its processes.
end_container() { kill -KILL $(cat /proc/$(<$1.pid)/task/*/children); }
