#!/usr/bin/env python3
"""Behind default nginx, one burst of writes leaves a Go client unable to make any further call. Each gets 413, for good.

The promise: the API works behind default nginx, a token "never blocks a write", and writes are never refused.

Story: a program has written at the office, and then works at a camp that is cut off, through nginx with its defaults. So its writes are
answered `pending`, with tokens of 1.1 KB. It sends 1,000 bookings side by side, within the client's own limit of 1,024, each with a short
wait for the commit. All are answered. The link returns and all settles. It then makes one more booking.

Expected: that booking is taken.
Got: "413 Request Entity Too Large", without the request's reaching the replica. So it is for reads, for ResetSession, and for a new client
with the saved session.

The session has 1,000 tokens. Before any call the client sends them all in one request to /v1/session, which is over nginx's 1 MiB.

--control sends the bookings 100 at a time. Run it from a checkout's root, or set EMBERLINE_SRC. It needs Go and nginx.
"""
import os
import socket
import subprocess

from _clients2 import CONTROL, Site, require, source, verdict, within

PROGRAM = """package main

import ("context"; "fmt"; "os"; "strconv"; "sync"; "time"; "emberline/client")

func main() {
	config := client.Config{URLs: []string{os.Args[1]}, Token: os.Args[2], Session: os.Args[3]}
	c, ctx, day, n := client.New(config), context.Background(), time.Now().Truncate(time.Hour).Add(24*time.Hour), 0
	book := func() client.Write {
		n++
		start := day.Add(time.Duration(n/100) * time.Hour)
		return client.Write{Book: &client.Book{Needs: []client.Need{{Resource: fmt.Sprint("T-", n%100), Start: start, End: start.Add(time.Hour)}}}}
	}
	for range 60 {
		c.Submit(ctx, book())
	}
	atOnce, _ := strconv.Atoi(os.Args[4])
	for range 1000 / atOnce {
		var all sync.WaitGroup
		for range atOnce {
			w := book()
			all.Go(func() { c.Submit(ctx, w, client.WaitCommitted(time.Duration(atOnce)*5*time.Millisecond)) })
		}
		all.Wait()
	}
	fmt.Println("the session has", len(c.Session()), "bytes")
	fmt.Scanln()
	_, err := c.Submit(ctx, book())
	fmt.Println("write:", err)
	_, err = c.Resource(ctx, "T-1")
	fmt.Println("read:", err)
	fmt.Println("reset:", c.ResetSession(ctx))
	config.Session = c.Session()
	_, err = client.New(config).Submit(ctx, book())
	fmt.Println("write of a new client with the saved session:", err)
}
"""
NGINX = """user root; daemon off; pid {0}/pid; error_log {0}/log; worker_processes 4; events {{ worker_connections 768; }}
http {{ access_log off; client_body_temp_path {0}/b; proxy_temp_path {0}/p; fastcgi_temp_path {0}/f; uwsgi_temp_path {0}/u; scgi_temp_path {0}/s;
  server {{ listen 127.0.0.1:{1} reuseport; location / {{ proxy_pass {2}; }} }} }}"""

with Site(units=100) as site:
    folder = site.temp()
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    for name, text in {"main.go": PROGRAM, "nginx.conf": NGINX.format(folder, port, site.server["url"])}.items():
        with open(os.path.join(folder, name), "w") as file:
            file.write(text)
    built = subprocess.run(f"go mod init program && go mod edit -replace 'emberline={source()}' && go mod tidy && go build -o program .", shell=True, cwd=folder, capture_output=True, text=True)
    require(built.returncode == 0, built.stderr)
    nginx = subprocess.Popen(["nginx", "-e", folder + "/log", "-c", folder + "/nginx.conf"])
    try:
        require(within(10, lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0), "no nginx")
        site.do("cut", "camp-1")
        session = site.call(site.office, "/v1/writes?wait=committed", {"move": {"resource": "T-0", "lat": 44.1, "lon": -121.3}})[2]
        program = subprocess.Popen([folder + "/program", f"http://127.0.0.1:{port}", site.crew, session, "100" if CONTROL else "1000"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        print(program.stdout.readline(), end="")
        site.do("heal", "camp-1")
        site.settle()
        lines = program.communicate("\n", timeout=100)[0].splitlines()
    finally:
        nginx.terminate()
        nginx.wait()
    print(*lines, sep="\n")
    failed = [line for line in lines if not line.endswith("<nil>")]
    verdict([f"after the link was back, {len(failed)} of 4 calls failed: {failed[:1]}"] * (len(failed) > 0 or len(lines) != 4), "the client goes on")
