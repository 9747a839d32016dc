"""A loopback proxy in front of a real gateway, which injects one fault into each POST."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx


class Proxy(ThreadingHTTPServer):
    """Applies `actions` to successive POSTs, and the last one to all later POSTs."""

    def __init__(self, upstream, actions, tls_context=None):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.upstream = upstream
        self.actions = actions
        self.bodies = []
        self.event_page = None
        self.event_read_count = 0
        self.stopped = threading.Event()
        if tls_context is not None:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.url = f"{'http' if tls_context is None else 'https'}://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.01,)).start()

    def stop(self):
        self.stopped.set()
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path.startswith("/v1/events"):
            self.server.event_read_count += 1
            self.write_response(200, json.dumps(self.server.event_page).encode())
        else:
            self.write_response(200, b"ready")

    def do_POST(self):
        self.body = self.rfile.read(int(self.headers["Content-Length"]))
        action = self.server.actions[min(len(self.server.bodies), len(self.server.actions) - 1)]
        self.server.bodies.append(self.body)
        action(self)

    def call_upstream(self):
        # The gateway gets a long timeout, so that only the action decides how the attempt ends.
        url = f"{self.server.upstream}{self.path.partition('?')[0]}?timeout_ms=120000"
        headers = {name: self.headers[name] for name in ("Authorization", "Hexmoor-Cluster") if name in self.headers}
        return httpx.post(url, headers=headers, content=self.body, timeout=130, trust_env=False)

    def write_response(self, status, body, headers=()):
        self.send_response(status)
        for name, value in headers:
            self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


def forward_request(handler):
    response = handler.call_upstream()
    handler.write_response(response.status_code, response.content)


def answer_as_cluster(cluster_id):
    def action(handler):
        response = handler.call_upstream()
        headers = [("Hexmoor-History", response.headers["Hexmoor-History"]), ("Hexmoor-Cluster", cluster_id)]
        handler.write_response(response.status_code, response.content, headers)

    return action


def drop_response(handler):
    handler.call_upstream()


def stall_response(handler):
    handler.call_upstream()
    handler.server.stopped.wait()


def replace_response(status, body):
    def action(handler):
        handler.call_upstream()
        handler.write_response(status, body)

    return action


def refuse_operations(code, status="refused", message=None):
    def action(handler):
        results = [{"status": status, "code": code, "message": message} for _ in json.loads(handler.body)["transfers"]]
        handler.write_response(200, json.dumps({"results": results}).encode())

    return action


def refuse_request(status, code):
    return lambda handler: handler.write_response(status, json.dumps({"code": code, "detail": "injected"}).encode())
