#cloud-config
# Installs Cordon at a machine's first boot, and has it join a fleet. Replace the three values in capitals.
#
# Whoever can read a machine's user data can read the token, so make one that soon runs out:
#   cordon token create --datacenter NAME --uses 20 --expires 1h
packages: [curl]
write_files:
  - path: /root/cordon-token
    permissions: "0600"
    content: JOIN_TOKEN
runcmd:
  - |
    set -e
    curl -fsS --retry 5 -o /var/cache/cordon.deb PACKAGE_URL
    echo 'PACKAGE_SHA256  /var/cache/cordon.deb' | sha256sum --check
    apt-get install -y /var/cache/cordon.deb
    # Every host of a fleet has an address of the same family. This takes the first, which is IPv4 if there is one.
    address=$(hostname -I | cut -d' ' -f1 | sed 's/.*:.*/[&]/'):7400
    runuser -u cordon -- cordon join - --dir /var/lib/cordon --api /run/cordon/api.sock \
        --name "$(hostname)" --address "$address" </root/cordon-token
    rm /root/cordon-token
    ln -sf /var/lib/cordon/agent.toml /etc/cordon/agent.toml
    systemctl enable cordon
    systemctl start --no-block cordon
