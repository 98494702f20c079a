- name: Restart the agent
  ansible.builtin.systemd:
    name: cordon
    state: restarted
