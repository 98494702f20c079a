- name: Copy the package
  ansible.builtin.copy:
    src: "{{ cordon_package }}"
    dest: /var/cache/cordon.deb
    mode: "0644"

- name: Find out whether the address for metrics will change
  ansible.builtin.lineinfile: &metrics
    path: /var/lib/cordon/agent.toml
    regexp: '^\s*metrics\s*='
    line: 'metrics = "{{ cordon_metrics }}"'
    state: "{{ 'present' if cordon_metrics else 'absent' }}"
  check_mode: true
  register: cordon_edit
  failed_when: false

- name: Find out whether a running agent will be restarted
  ansible.builtin.shell:
    cmd: |
      [ ! -e /var/lib/cordon.restarting ] || { echo unfinished; ! grep -q wire /var/lib/cordon.restarting || echo earlier-wire; }
      [ -S /run/cordon/api.sock ] || exit 0
      [ "$(dpkg-deb --field /var/cache/cordon.deb Version)" = "$(dpkg-query --show --showformat '${Version}' cordon)" ] || echo package
      [ "$(dpkg-deb --field /var/cache/cordon.deb Provides)" = "$(dpkg-query --show --showformat '${Provides}' cordon)" ] || echo wire
      {{ 'echo metrics' if cordon_edit.changed else ':' }}
  register: cordon_restart
  changed_when: false

# Hosts with different wire versions cannot talk, so a first batch would wait in vain to be ready.
- name: Refuse to change the wire version on only some hosts
  ansible.builtin.fail:
    msg: >-
      This package speaks another wire version than the running agent, so the whole fleet must be upgraded at once.
      Read "Upgrade Cordon" in operating.md, and then run the play on every host, with no `serial` and with cordon_change_wire=true.
  when:
    - "'wire' in cordon_restart.stdout_lines | default([])"
    - not cordon_change_wire | bool or ansible_play_batch | length < ansible_play_hosts_all | length
  any_errors_fatal: true

- name: Refuse to restart so many agents that the committee could lose its quorum
  ansible.builtin.fail:
    msg: "This would restart running agents. Give the play `serial: {{ cordon_restarts_at_once }}`, or raise cordon_restarts_at_once."
  when:
    - cordon_restart.stdout | default('') != '' and 'wire' not in cordon_restart.stdout_lines
    - not (cordon_change_wire | bool and 'earlier-wire' in cordon_restart.stdout_lines)
    - ansible_play_batch | length > cordon_restarts_at_once | int
  any_errors_fatal: true

# If this run fails or is interrupted, the next finds nothing left to change. The note has it restart the agent, and wait.
- name: Note that the agent has yet to come back
  ansible.builtin.command:
    cmd: tee /var/lib/cordon.restarting
    stdin: "{{ cordon_restart.stdout }}"
  when: cordon_restart.stdout | default('') != ''
  changed_when: "'unfinished' in cordon_restart.stdout_lines"
  notify: Restart the agent

- name: Install the package
  ansible.builtin.apt:
    deb: /var/cache/cordon.deb

# This runs as the agent's user, with the one privilege that its unit has: to bind a port below 1024.
- name: Join the fleet
  ansible.builtin.command:
    cmd: >-
      setpriv --reuid cordon --regid cordon --init-groups
      --inh-caps +net_bind_service --ambient-caps +net_bind_service
      cordon join - --dir /var/lib/cordon --api /run/cordon/api.sock
      --name {{ cordon_name | quote }} --address {{ cordon_address | quote }}
    stdin: "{{ cordon_token }}"
    creates: /var/lib/cordon/agent.toml
  register: cordon_join
  failed_when: false
  no_log: true

# This is separate from the task above, whose output is hidden because its arguments hold the token.
- name: Say why the host could not join
  ansible.builtin.fail:
    msg: "{{ cordon_join.stderr | default(cordon_join.msg) }}"
  when: cordon_join.rc | default(0) != 0

- name: Point the unit at the host's configuration
  ansible.builtin.file:
    src: /var/lib/cordon/agent.toml
    dest: /etc/cordon/agent.toml
    state: link
    follow: false

- name: Set the address for metrics
  ansible.builtin.lineinfile: *metrics
  notify: Restart the agent

- name: Start the agent, now and at boot
  ansible.builtin.systemd:
    name: cordon
    enabled: true
    state: started

- name: Restart the agent now, if a setting has changed
  ansible.builtin.meta: flush_handlers

# If it does not come back, the play ends here, and the remaining hosts are left as they are.
- name: Wait until the restarted agent is ready
  ansible.builtin.uri:
    url: http://localhost/v1/status
    unix_socket: /run/cordon/api.sock
  register: cordon_status
  until: cordon_status.json.ready | default(false)
  retries: 120
  delay: 1
  when: cordon_restart.stdout | default('') != ''
  any_errors_fatal: true

- name: Note that the agent is back
  ansible.builtin.command:
    cmd: rm /var/lib/cordon.restarting
  when: cordon_restart.stdout | default('') != ''

# A host that failed in an earlier task never comes to that wait, and Ansible goes on unless its whole batch has failed.
- name: Stop if a running agent could not be upgraded or restarted
  ansible.builtin.fail:
    msg: "The agent on {{ cordon_lost | join(', ') }} may be down, so the remaining hosts are left as they are."
  vars:
    cordon_lost: >-
      {{ ansible_play_hosts_all | difference(ansible_play_hosts) | map('extract', hostvars)
         | selectattr('cordon_restart.stdout', 'defined') | selectattr('cordon_restart.stdout')
         | map(attribute='inventory_hostname') | list }}
  when: cordon_lost | length > 0
  run_once: true
  any_errors_fatal: true
