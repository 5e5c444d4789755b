# A proxy's password was printed, and hospitals' credentials failed

**Found by:** a tester (a model), with mock proxies.

**How it showed:** The client printed the password if the proxy's reply was not HTTP. Some credentials ended the agent with a traceback or made it retry
for ever. An NTLM challenge was answered with "add credentials", and a closed CONNECT was blamed on the certificate.

**Cause:** The credentials were part of the URL, which aiohttp quotes in errors and encodes in Latin-1. The agent and the client had separate parsers and messages.
A TOML error also quoted the line, which `"CORP\anna:password"` provokes.

**Fix:** One parser moves the credentials into a header, in UTF-8. One connector converts every failure of CONNECT, and quotes nothing of the reply, which can echo the request.
Errors in user files omit values that look like a proxy's address. After HTTP 407 the client stops, and the agent waits 1, 4, 16, ... up to 900 s.

**Cost:** A proxy that expects Latin-1 needs percent-encoding. After a spurious 407 that lasts, a site returns up to three times that late. NTLM is still unsupported.

**Test:** `tests/site/test_proxy.py`.
