"""A web service that scores one patient per request, and stores each request's score once.

Usage: KEYLEASE_HOME=TENANT_DIR python bedside_service.py CIRCUIT DATABASE PORT

    curl -X PUT localhost:PORT/REQUEST_ID -d '{"age": 61, "bmi": 27.5, "hba1c": 6.8}'

A caller repeats a request after status 503 or a lost connection, and gets the stored score. Put
authentication and TLS in front of this service.
"""

import json
import sqlite3
import sys
from contextlib import closing
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import keylease

TIMEOUT_S = 10
circuit_name, database_path, port = sys.argv[1:]
# One scorer for all threads, so that concurrent requests share jobs.
scorer = keylease.Client().create_scorer(circuit_name)


def store_score(request_id: str, risk: float) -> float:
    """Return the first score that was stored for this request."""
    with closing(sqlite3.connect(database_path, timeout=60)) as database, database:
        database.execute("CREATE TABLE IF NOT EXISTS scores (request_id TEXT PRIMARY KEY, risk)")
        database.execute("INSERT OR IGNORE INTO scores VALUES (?, ?)", (request_id, risk))
        query = "SELECT risk FROM scores WHERE request_id = ?"
        return float(database.execute(query, (request_id,)).fetchone()[0])


class ScoreHandler(BaseHTTPRequestHandler):
    def do_PUT(self) -> None:
        try:
            patient = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))))
            risk = scorer.score(patient, timeout=TIMEOUT_S)["risk"].item()
            self.send_json(HTTPStatus.OK, {"risk": store_score(self.path[1:], risk)})
        except ValueError as error:
            self.send_json(HTTPStatus.BAD_REQUEST, {"error": str(error)})
        except keylease.KeyleaseError as error:
            self.send_json(HTTPStatus.SERVICE_UNAVAILABLE, {"error": error.code})

    def send_json(self, status: HTTPStatus, content: dict[str, object]) -> None:
        body = json.dumps(content).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


ThreadingHTTPServer.request_queue_size = 128
with ThreadingHTTPServer(("127.0.0.1", int(port)), ScoreHandler) as server:
    print(f"Listening on port {server.server_port}", flush=True)
    server.serve_forever()
