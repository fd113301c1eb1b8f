import argparse, contextlib, dataclasses, os, subprocess, sys, tempfile, time
from pathlib import Path
import fair_sharing as f
base, old, mode, cases, *configs = sys.argv[1:]
with contextlib.ExitStack() as stack:
    d = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=base)))
    knobs = d / "knobs"; knobs.write_text("ENFORCE 0")
    T = {}
    if mode == "link": f.enter_private_network()
    if "old" in configs: T["old"] = f.start_target(stack, old, d / "o")
    T["new"] = f.start_target(stack, f"catena,KNOB_FILE={knobs}", d / "n")
    for t in list(T.values()) * (3 if "shm" in base else 1): t.prefill()
    if mode == "link": f.run_program("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "burst", "70k", "rate", "1000mbit", "limit", "64m")
    if mode == "foreign":
        w = stack.enter_context(subprocess.Popen(["fio", "--name=foreign", f"--directory={d}", "--thread", "--size=256m", "--rw=write", "--bs=1m", "--direct=1", "--ioengine=io_uring", "--iodepth=4", "--fdatasync=16", "--time_based", "--runtime=1d"], stdout=subprocess.DEVNULL)); stack.callback(w.terminate)
    time.sleep(2)
    A = argparse.Namespace(seconds=1.5, mixed_rate=2000, normal_rate=1000 if mode == "link" else 2700)
    R = dataclasses.replace
    W = {"w": [f.BULK], "r": [R(f.BULK, read_fraction=1)], "m": [f.MEDIUM], "a": [R(f.BULK, volumes=f.VOLUME_NAMES)], "R": [R(f.BULK, volumes=f.VOLUME_NAMES, read_fraction=1)], "n": list(f.NEIGHBOURS.values()), "0": [], "x": [R(f.MIXED, rate=2000)]}
    g = f.get_total
    for k in cases:
        out = []
        for c in configs:
            knobs.write_text("" if c in ("old", "new") else c.replace("=", " ").replace(",", " "))
            r = f.Round(T["old" if c == "old" else "new"], A)
            *b, n = r.run_loads(*(R(w, warmup_seconds=0.05) for w in W[k]), R(r.normal, warmup_seconds=2.5 if mode == "link" else 1.0 if k != '0' else 0.2))
            s = f"{sum(g(x, 'mib_per_second') for x in b):.0f}@{g(n, 'p50_us')/1e3:.1f}/{g(n, 'p99_us')/1e3:.1f}"
            if k == "n":
                sh = [g(x, "mib_per_second") + g(x, "per_second") / 256 for x in b]; s += f"s{'/'.join(f'{x:.0f}' for x in sh)}"
            if k == "x": s += f"p{g(b[0], 'p99_us')/1e3:.1f}"
            out.append(s)
        print(mode, k, *out, flush=True)
