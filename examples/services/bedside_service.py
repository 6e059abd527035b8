"""A web service that scores one patient per request, and stores each request's score once.

Usage: KEYLEASE_HOME=TENANT_DIR python bedside_service.py CIRCUIT DATABASE PORT

    curl -X PUT localhost:PORT/REQUEST_ID -d '{"age": 61, "bmi": 27.5, "hba1c": 6.8}'

A caller repeats a request after status 503 or a lost connection, and gets the stored score. Another
patient under the same REQUEST_ID gets status 409. Put authentication and TLS in front of this
service.
"""

import hashlib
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


def store_score(request_id: str, patient: object, risk: float) -> float | None:
    """Return the first score that was stored for this request, or None if its patient differs."""
    digest = hashlib.sha256(json.dumps(patient, sort_keys=True).encode()).hexdigest()
    with closing(sqlite3.connect(database_path, timeout=60)) as database, database:
        database.execute("CREATE TABLE IF NOT EXISTS scores (request_id TEXT PRIMARY KEY, risk)")
        database.execute("CREATE TABLE IF NOT EXISTS digests (request_id TEXT PRIMARY KEY, digest)")
        insertion = "INSERT OR IGNORE INTO scores VALUES (?, ?)"
        if database.execute(insertion, (request_id, risk)).rowcount > 0:
            database.execute("INSERT OR REPLACE INTO digests VALUES (?, ?)", (request_id, digest))
        query = "SELECT risk FROM scores NATURAL JOIN digests WHERE request_id = ? AND digest = ?"
        stored = database.execute(query, (request_id, digest)).fetchone()
        return None if stored is None else float(stored[0])


class ScoreHandler(BaseHTTPRequestHandler):
    def do_PUT(self) -> None:
        try:
            patient = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))))
            risk = scorer.score(patient, timeout=TIMEOUT_S)["risk"].item()
            if (stored_risk := store_score(self.path[1:], patient, risk)) is None:
                self.send_json(HTTPStatus.CONFLICT, {"error": "REQUEST_ID names another patient"})
            else:
                self.send_json(HTTPStatus.OK, {"risk": stored_risk})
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
