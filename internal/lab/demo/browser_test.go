package demo

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/go-rod/rod/lib/utils"
)

var (
	screenshots = flag.String("screenshots", "", "a folder for pictures of the page")
	patience    = flag.Duration("patience", 2*time.Minute, "how long to wait for the page to show something")
)

const axeFile = "../../../run/page-tools/node_modules/axe-core/axe.min.js" // .ci/client-tools installs it

// campHost leads to loopback, but the browser treats it as it does a camp's address on plain HTTP.
const campHost = "camp.test"

type screen struct {
	name          string
	width, height int
}

var laptopScreen, phoneScreen = screen{"laptop", 1280, 800}, screen{"phone", 375, 700}

func startBrowser(t *testing.T) *rod.Browser {
	var binary string
	for _, name := range []string{"google-chrome", "chromium-browser", "chromium"} {
		if found, err := exec.LookPath(name); err == nil {
			binary = found
		}
	}
	if binary == "" {
		t.Skip("the page is tested in Chromium, and there is none on PATH")
	}
	l := launcher.New().Bin(binary).Leakless(false).NoSandbox(os.Geteuid() == 0).Env(append(os.Environ(), "TZ=UTC")...).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").Set("hide-scrollbars").Set("lang", "en-US").
		Set("no-proxy-server").Set("host-resolver-rules", "MAP "+campHost+" 127.0.0.1")
	browser := rod.New().ControlURL(must(l.Launch())).NoDefaultDevice().MustConnect()
	t.Cleanup(func() {
		if browser.Close() != nil {
			l.Kill()
		}
		l.Cleanup()
	})
	return browser
}

// A tab is the page as one user has it open.
type tab struct {
	t      *testing.T
	page   *rod.Page
	screen screen
}

func openTab(t *testing.T, browser *rod.Browser, url string) tab {
	page := browser.MustPage().WithPanic(func(failure any) { t.Fatal(failure) })
	go page.EachEvent(func(e *proto.RuntimeExceptionThrown) {
		t.Errorf("the page threw: %s", e.ExceptionDetails.Exception.Description)
	}, func(e *proto.RuntimeConsoleAPICalled) {
		if e.Type == proto.RuntimeConsoleAPICalledTypeError {
			t.Errorf("the page could not draw: %s", e.Args[0].Description)
		}
	})()
	b := tab{t: t, page: page}.on(laptopScreen)
	page.MustNavigate(url)
	return b
}

// openFaultyTab is for a test that makes the page throw.
func openFaultyTab(t *testing.T, browser *rod.Browser, url string) tab {
	return tab{t: t, page: browser.MustPage(url).WithPanic(func(failure any) { t.Fatal(failure) })}.on(laptopScreen)
}

func (b tab) on(s screen) tab {
	b.page.MustActivate().MustSetViewport(s.width, s.height, 1, false)
	b.screen = s
	return b
}

const findVisible = `(selector, pattern) =>
	[...document.querySelectorAll(selector)].find((e) => e.checkVisibility() && new RegExp(pattern).test(e.innerText.trim())) ?? null`

func (b tab) fail(format string, args ...any) {
	b.t.Helper()
	b.t.Logf("The page says:\n%.1500s", b.page.MustElement("body").MustText())
	b.t.Fatalf(format, args...)
}

// sees waits for a visible element whose text matches the pattern.
func (b tab) sees(selector, pattern string) *rod.Element {
	b.t.Helper()
	var element *rod.Element
	err := b.acrossReloads(func(page *rod.Page) (err error) {
		element, err = page.ElementByJS(rod.Eval(findVisible, selector, pattern))
		return err
	})
	if err != nil {
		b.fail("no %s matches %q: %v", selector, pattern, err)
	}
	return element.Context(b.page.GetContext())
}

// seesNo waits until no visible element matches.
func (b tab) seesNo(selector, pattern string) {
	b.t.Helper()
	gone := rod.Eval(`(...args) => !(`+findVisible+`)(...args)`, selector, pattern)
	if err := b.acrossReloads(func(page *rod.Page) error { return page.Wait(gone) }); err != nil {
		b.fail("a %s still matches %q: %v", selector, pattern, err)
	}
}

var cutShort = regexp.MustCompile(`target navigated|context was destroyed|Cannot find context`)

// acrossReloads goes on with a wait, up to the same deadline, if the page has reloaded itself in the middle of a look.
func (b tab) acrossReloads(wait func(*rod.Page) error) error {
	page := b.patient()
	for {
		if err := wait(page); err == nil || !cutShort.MatchString(err.Error()) {
			return err
		}
	}
}

func (b tab) patient() *rod.Page {
	return b.page.MustActivate().Timeout(*patience).Sleeper(func() utils.Sleeper {
		return utils.BackoffSleeper(20*time.Millisecond, 100*time.Millisecond, nil)
	})
}

// press reaches a button or a link with the Tab key alone, and presses Enter.
func (b tab) press(label string) {
	b.t.Helper()
	b.pressLike("^" + regexp.QuoteMeta(label) + "$")
}

func (b tab) pressLike(pattern string) {
	b.t.Helper()
	const controls, tabsMax = "a, button:not([aria-disabled]), summary", 600
	b.sees(controls, pattern)
	for range tabsMax {
		if b.page.MustEval(`(controls, pattern) => document.activeElement.matches(controls) && new RegExp(pattern).test(document.activeElement.innerText.trim())`, controls, pattern).Bool() {
			check(b.page.Keyboard.Type(input.Enter))
			return
		}
		check(b.page.Keyboard.Type(input.Tab))
	}
	b.fail("the Tab key does not reach %q", pattern)
}

// pressOn presses the control of one row. It looks and presses in one step, since the list may be drawn anew at any time.
func (b tab) pressOn(id, action string) {
	b.t.Helper()
	key := `[data-key="` + id + " " + action + `"]`
	if err := b.patient().Wait(rod.Eval(`(key) => { const it = document.querySelector(key); it?.click(); return Boolean(it); }`, key)); err != nil {
		b.fail("there is no %s: %v", key, err)
	}
}

func (b tab) enter(selector, text string) {
	b.t.Helper()
	b.sees(selector, "").MustSelectAllText().MustInput(text)
}

// pick sets a date or a time, whose keys depend on the browser's language.
func (b tab) pick(selector, value string) {
	b.t.Helper()
	b.sees(selector, "").MustEval(`function (value) { this.value = value; for (const name of ['input', 'change']) this.dispatchEvent(new Event(name, { bubbles: true })) }`, value)
}

func (b tab) pickWindow(within string, start, end time.Time) {
	b.t.Helper()
	const layout = "2006-01-02T15:04"
	b.pick(within+" [name=start]", start.Format(layout))
	b.pick(within+" [name=end]", end.Format(layout))
}

func (b tab) expectValue(selector, want string) {
	b.t.Helper()
	if got := b.sees(selector, "").MustProperty("value").Str(); got != want {
		b.t.Errorf("%s has %q, want %q", selector, got, want)
	}
}

func (b tab) tick(selector string) {
	b.t.Helper()
	b.sees(selector, "").MustType(input.Space)
}

// fillIn opens the form and asks for a unit from 14:00 to 18:00.
func (b tab) fillIn(unit, crew string) {
	b.t.Helper()
	b.press("Book")
	b.sees("#booking", "")
	b.sees("#needs select", "any tender")
	b.enter("#needs [name=resource]", unit)
	b.pickWindow("#needs", hour(14), hour(18))
	b.enter("#words [name=crew]", crew)
}

func (b tab) send() {
	b.t.Helper()
	b.sees("#send:not([aria-disabled])", "").MustType(input.Enter)
}

func (b tab) book(unit, crew string) {
	b.t.Helper()
	b.fillIn(unit, crew)
	b.send()
}

// expectOnScreen checks that at least so many elements are wholly in sight without scrolling.
func (b tab) expectOnScreen(selector string, least int) {
	b.t.Helper()
	got := b.page.MustEval(`(selector) => {
		scrollTo(0, 0);
		return [...document.querySelectorAll(selector)].filter((e) => e.checkVisibility() && e.getBoundingClientRect().bottom <= innerHeight).length;
	}`, selector).Int()
	if got < least {
		b.t.Errorf("%d of %s are on the first screen of a %s, want %d", got, selector, b.screen.name, least)
	}
}

// inspect checks at both sizes that nothing sticks out and that axe-core finds nothing, and takes
// the pictures if asked to.
func (b tab) inspect(name string) {
	b.t.Helper()
	axe, err := os.ReadFile(axeFile)
	if err != nil && os.Getenv("CI") != "" {
		b.t.Fatal(err)
	} else if err != nil {
		b.t.Log("accessibility is not checked:", err)
	} else if b.page.MustEval(`() => !window.axe`).Bool() {
		must(proto.RuntimeEvaluate{Expression: string(axe)}.Call(b.page))
	}
	defer b.on(b.screen)
	for _, size := range []screen{phoneScreen, laptopScreen} {
		b.on(size)
		if got := b.page.MustEval(`() => document.documentElement.scrollWidth`).Int(); got > size.width {
			b.t.Errorf("%s is %d px wide on a %s of %d", name, got, size.name, size.width)
		}
		if axe != nil {
			for _, found := range b.page.MustEval(`async () => (await axe.run({ preload: false, resultTypes: ['violations'] })).violations
				.map((v) => v.help + ': ' + v.nodes.slice(0, 3).map((n) => n.html).join(' '))`).Arr() {
				b.t.Errorf("%s on a %s: %s", name, size.name, found.Str())
			}
		}
		if *screenshots != "" {
			b.page.MustScreenshot(filepath.Join(*screenshots, name+"-"+size.name+"-first.png"))
			b.page.MustScreenshotFullPage(filepath.Join(*screenshots, name+"-"+size.name+".png"))
		}
	}
}
