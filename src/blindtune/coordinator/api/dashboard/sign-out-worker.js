// A service worker that serves the sign-out page while its replica is down. It sees no other request.

const PAGE = `<!doctype html><title>blindtune</title><script>
  localStorage.clear();
  opener?.postMessage("#sign-out", "*");
</script>`;

addEventListener("fetch", (event) => event.respondWith(new Response(PAGE, { headers: { "Content-Type": "text/html" } })));
