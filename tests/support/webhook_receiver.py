"""A webhook's receiver on the loopback address, which verifies each signature."""

import base64
import hashlib
import hmac
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

KEY = bytes(range(32))
SECRET = base64.b64encode(KEY).decode()
SECRET_PATH = "/hooks/a9f3e1c07b"


class WebhookReceiver(ThreadingHTTPServer):
    """Answers with `choose_status(event)`. `attempts` has (id, event, status) of valid requests."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.attempts = []
        self.choose_status = lambda event: 204
        threading.Thread(target=self.serve_forever, args=(0.05,)).start()

    def __exit__(self, *exception_info):
        self.shutdown()
        self.server_close()

    def write_file(self, path, *lines):
        url = f"http://127.0.0.1:{self.server_port}{SECRET_PATH}"
        path.write_text("\n".join([f'url = "{url}"', f'secret = "whsec_{SECRET}"', *lines]))
        return path

    def list_attempts(self, event_type):
        return [attempt for attempt in self.attempts if attempt[1]["type"] == event_type]

    def list_accepted(self, event_type):
        return [event for _, event, status in self.list_attempts(event_type) if status < 300]


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body, headers = self.rfile.read(int(self.headers["Content-Length"])), self.headers
        signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.new(KEY, signed, hashlib.sha256).digest()).decode()
        status = 401
        if (self.path, headers["webhook-signature"]) == (SECRET_PATH, f"v1,{signature}"):
            status = self.server.choose_status(event := json.loads(body))
            self.server.attempts.append((headers["webhook-id"], event, status))
        self.send_response(status)
        self.send_header("Location", SECRET_PATH)
        self.end_headers()

    def log_message(self, *arguments):
        pass
