"""The WebSocket endpoint for sites. Every replica holds a connection to every site."""
