# A live attack can take seconds to become a signature

Ids: replay-4, replay-3. Open.

[The trial of six servers](six-servers.md) found both.

| Id | How it shows | Cause | A fix |
|---|---|---|---|
| replay-4 | On a busy OpenSSL, each fault that could not be reproduced held up the next report for 14 to 38 s | A sidecar has one report under way. A search may take 10 s, and the agent then rests to pay for it | Try each new report's last connection at once, and let only the long searches queue |
| replay-3 | nginx with 300 TLS sites was armed everywhere after 0.9 and 1.5 s, and confirmed after 3 s on an overloaded machine. The detector's own part took about 0.1 s or less | A witness stops its snapshot after 10 idle seconds, and this server takes 0.65 s to start | Keep a slow server's snapshot on every host, at the cost of its memory |
