"""Like the example `autosave` of bucketlog-api. Usage: autosave.py NETWORK_FILE STATE_DIRECTORY EDIT_COUNT"""

import asyncio
import os
import statistics
import sys
import time
from pathlib import Path

from bucketlog import Network, SaveState, generate_phrase


async def main() -> None:
    session = await Network(Path(sys.argv[1]).read_text(), sys.argv[2]).sign_up(generate_phrase())
    note, times = await session.open_document("note"), []
    for _ in range(int(sys.argv[3])):
        start_time = time.perf_counter()
        await note.set_contents(os.urandom(4096))
        await session.wait_until_saved("note")
        times.append(time.perf_counter() - start_time)
        assert (await session.list_documents("note"))[0].state == SaveState.SAVED
        await asyncio.sleep(0.02)
    print(f"{statistics.median(times) * 1000:.2f}")


asyncio.run(main())
