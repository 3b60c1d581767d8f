// Uses the gateway through node-redis, and prints the replies. Usage: redis_client.js URL
const { createClient } = require("redis");

async function main() {
  const client = createClient({ url: process.argv[2], name: "node" });
  await client.connect();
  const replies = [
    await client.set("greeting", "hello", { EX: 1000, NX: true }),
    await client.get("greeting"),
    await Promise.all([client.incr("count"), client.incr("count"), client.mGet(["count", "none"])]),
    await client.multi().incrBy("count", 5).del("greeting").exec(),
  ];
  for await (const key of client.scanIterator()) replies.push(key);
  await client.quit();
  console.log(JSON.stringify(replies));
}

main();
