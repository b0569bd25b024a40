// Usage: node browser.js URL. Opens URL in headless Chromium, then runs one JSON command per input
// line and answers each with a line: "ok", or the error.
import { execFileSync } from "node:child_process";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
const page = await browser.newPage({ viewport: { width: 1360, height: 600 }, deviceScaleFactor: 1.5, colorScheme: "dark" });
page.setDefaultTimeout(120_000);
const pageErrors = [];
page.on("pageerror", (error) => pageErrors.push(error.message));
page.on("console", (message) => {
  // A stopped node causes network errors; anything else, such as a policy violation, is a fault.
  if (message.type() === "error" && !message.text().includes("net::ERR_")) pageErrors.push(message.text());
});
await page.goto(process.argv[2]);

const commands = {
  waitForText: (selector, text) => page.locator(selector, { hasText: text }).first().waitFor(),
  waitForCount: (selector, count) => page.locator(`${selector}:nth-child(${count}):last-child`).waitFor(),
  usePhoneViewport: () => page.setViewportSize({ width: 360, height: 640 }),
  requireInView: async (selector) => {
    const { y, height } = await page.locator(selector).first().boundingBox();
    const pageWidth = await page.evaluate(() => document.documentElement.scrollWidth);
    const viewport = page.viewportSize();
    if (y < 0 || y + height > viewport.height || pageWidth > viewport.width) throw new Error(`${selector} is at ${y}; the page is ${pageWidth} wide`);
  },
  waitForChange: async (selector) => page.locator(selector, { hasNotText: await page.innerText(selector) }).waitFor(),
  requireStableSelection: async (selector) => {
    const getSelectedText = () => page.evaluate(() => String(getSelection()));
    await page.locator(selector).first().selectText();
    const selected = await getSelectedText();
    for (let refreshCount = 0; refreshCount < 2; refreshCount++) await commands.waitForChange("#commit-age");
    if (!selected || selected !== await getSelectedText()) throw new Error(`the selection ${selected} was lost`);
  },
  tabTo: async (selector) => {
    for (let tabCount = 0; !(await page.locator(`${selector}:focus-visible`).count()); tabCount++) {
      if (tabCount === 20) throw new Error(`the Tab key does not reach ${selector}`);
      await page.keyboard.press("Tab");
    }
  },
  pressKey: (key) => page.keyboard.press(key),
  saveScreenshot: (path) => page.screenshot({ path, fullPage: true }),
};
for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...parameters] = JSON.parse(line);
  await commands[name](...parameters).catch(async (error) => pageErrors.push(error.message, await page.innerText("body")));
  console.log(pageErrors.length > 0 ? JSON.stringify(pageErrors) : "ok");
}
await browser.close();
