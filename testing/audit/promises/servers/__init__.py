"""Real servers under `cordon run`, their clients, and their faults. `judge/servers.py` judges what they record."""
