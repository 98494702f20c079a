# An Ansible role that installs Cordon and has each host join a fleet. Set these two:
#
#   cordon_package: the path of the .deb, on the machine that runs Ansible
#   cordon_token:   from `cordon token create`. It names the datacenter. Keep it in a vault

# The host's name in the fleet, and the UDP address at which other hosts reach it.
cordon_name: "{{ inventory_hostname }}"
cordon_address: "{{ ansible_facts.default_ipv4.address if 'address' in ansible_facts.default_ipv4 else '[' ~ ansible_facts.default_ipv6.address ~ ']' }}:7400"

# Where to serve metrics for Prometheus, such as "0.0.0.0:9740". Nowhere, if empty.
cordon_metrics: ""

# How many hosts a play may restart at once, for a new package or setting. Any host may be on the
# committee, so this must be at most f, which is 10 by default. Give the play a `serial` no greater.
cordon_restarts_at_once: 1

# Whether the play may install a package with another wire version. That restarts every agent at once, and until
# 2f+1 members are back, hosts block what they know and vouch for nothing else. Set it only for such an upgrade.
cordon_change_wire: false
