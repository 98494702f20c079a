"""The check of every row of docs/promises.md, by what clients and operators can see. `suite.py` lists its parts."""
