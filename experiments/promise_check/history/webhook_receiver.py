"""A loopback webhook that records every delivery, and refuses a third of them."""

import base64
import hashlib
import hmac
import json
import random
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SECRET = b"the test consortium's 32 B secret"


def start_receiver(port, record_event, webhook_path):
    """Serve in a daemon thread, and write the replicas' webhook file to `webhook_path`."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            event_id = self.headers["webhook-id"]
            content = f"{event_id}.{self.headers['webhook-timestamp']}.".encode() + body
            signature = base64.b64encode(hmac.digest(SECRET, content, hashlib.sha256)).decode()
            is_signed = self.headers["webhook-signature"] == f"v1,{signature}"
            status = random.choice([200, 200, 500])
            record_event(
                "webhook", id=event_id, body=json.loads(body), status=status, is_signed=is_signed
            )
            self.send_response(status)
            self.end_headers()

        def log_message(self, *_):
            pass

    secret = base64.b64encode(SECRET).decode()
    webhook_path.write_text(
        f'url = "http://127.0.0.1:{port}/"\nsecret = "{secret}"\nstall_seconds = 10\n'
    )
    server = ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
