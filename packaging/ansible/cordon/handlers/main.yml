# One host at a time, so that the committee keeps its quorum.
- name: Restart the agent
  ansible.builtin.systemd:
    name: cordon
    state: restarted
  throttle: 1
