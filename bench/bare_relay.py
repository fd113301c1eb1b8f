#!/usr/bin/env python3
"""Measures what the network alone costs a write, beside a running load.

Every machine runs this program. A 4 KiB message follows each --route over plain TCP, and the last
machine sends a small reply to the first. A route of one machine is a round trip, and one of three
is the path of a replicated write. Prints the Unix time at which each message left, its route and
the milliseconds until the reply. See docs/drills.md.
"""

import argparse
import asyncio
import json
import random
import time
from typing import Any

PAYLOAD_SIZE = 4096


class Relay:
    def __init__(self, port: int) -> None:
        self.port = port
        self.queues: dict[str, asyncio.Queue[bytes]] = {}
        self.tasks: list[asyncio.Task[None]] = []

    async def write_queue(self, host: str) -> None:
        while True:
            try:
                _, writer = await asyncio.open_connection(host, self.port)
                while True:
                    writer.write(await self.queues[host].get())
                    await writer.drain()
            except OSError:
                await asyncio.sleep(1)

    def forward_message(self, message: dict[str, Any]) -> None:
        host = message["hops"].pop(0)
        if host not in self.queues:
            self.queues[host] = asyncio.Queue()
            self.tasks.append(asyncio.create_task(self.write_queue(host)))
        line = json.dumps(message).ljust(PAYLOAD_SIZE if message["hops"] else 0)
        self.queues[host].put_nowait(line.encode() + b"\n")

    async def serve_connection(self, reader: asyncio.StreamReader,
                               writer: asyncio.StreamWriter) -> None:
        async for line in reader:
            message = json.loads(line)
            if message["hops"]:
                self.forward_message(message)
            else:
                print(f"{message['time']:.2f} {message['route']} "
                      f"{1000 * (time.time() - message['time']):.2f}", flush=True)
        writer.close()


async def run_relay(arguments: argparse.Namespace) -> None:
    relay = Relay(arguments.port)
    server = await asyncio.start_server(relay.serve_connection, arguments.address, arguments.port)
    while arguments.route:
        await asyncio.sleep(random.expovariate(arguments.rate))
        route = random.choice(arguments.route)
        relay.forward_message({"time": time.time(), "route": route,
                               "hops": [*route.split(","), arguments.address]})
    await server.serve_forever()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="of this machine")
    parser.add_argument("--port", type=int, default=7399)
    parser.add_argument("--route", action="append", metavar="HOST[,HOST...]")
    parser.add_argument("--rate", type=float, default=20, help="messages a second, over all routes")
    asyncio.run(run_relay(parser.parse_args()))


if __name__ == "__main__":
    main()
