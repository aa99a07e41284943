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
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the page")

const (
	patience     = 90 * time.Second
	desktopWidth = 1100
	phoneWidth   = 375
)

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
	l := launcher.New().Bin(binary).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update").Set("lang", "en-US")
	address, err := l.Launch()
	if err != nil {
		t.Fatal(err)
	}
	browser := rod.New().ControlURL(address).NoDefaultDevice().MustConnect()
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
	t    *testing.T
	page *rod.Page
}

func openTab(t *testing.T, browser *rod.Browser, url string) tab {
	page := browser.MustPage().WithPanic(func(failure any) { t.Fatal(failure) })
	go page.EachEvent(func(e *proto.RuntimeExceptionThrown) {
		t.Errorf("the page threw: %s", e.ExceptionDetails.Exception.Description)
	})()
	page.MustSetViewport(desktopWidth, 700, 1, false).MustNavigate(url)
	return tab{t, page}
}

// sees waits for an element whose text matches the pattern.
func (b tab) sees(selector, pattern string) *rod.Element {
	b.t.Helper()
	element, err := b.page.MustActivate().Timeout(patience).ElementR(selector, "/(?:)"+pattern+"/")
	if err != nil {
		b.t.Fatalf("no %s matches %q: %v\nThe page says:\n%s", selector, pattern, err, b.page.MustElement("body").MustText())
	}
	return element
}

// press works a button or a link by keyboard.
func (b tab) press(label string) {
	b.t.Helper()
	// The page may redraw a card after we have found its button. Element.Type would then wait for
	// ever for the old one to become visible. Only a visible button can take the focus.
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		button := b.sees("nav a, main button", "^"+regexp.QuoteMeta(label)+"$")
		if button.MustEval(`function () { this.focus(); return document.activeElement === this }`).Bool() {
			b.page.Keyboard.MustType(input.Enter)
			return
		}
	}
	b.t.Fatalf("%q can't be focused", label)
}

func (b tab) enter(selector, text string) {
	b.t.Helper()
	b.sees(selector, "").MustSelectAllText().MustInput(text)
}

// book asks for a unit at the hours that the form offers on the given day.
func (b tab) book(unit, crew, day string) {
	b.t.Helper()
	b.sees("#needs option", "any tender")
	b.enter("#needs [name=resource]", unit)
	b.page.MustEval(`day => {
		document.querySelector('#needs [name=start]').value = day + 'T14:00';
		document.querySelector('#needs [name=end]').value = day + 'T18:00';
	}`, day)
	b.enter("[name=crew]", crew)
	b.sees("#send", "").MustType(input.Enter)
}

// fits checks that nothing sticks out at either width, and takes the pictures if asked to.
func (b tab) fits(name string) {
	b.t.Helper()
	for _, size := range []struct {
		name  string
		width int
	}{{"phone", phoneWidth}, {"desktop", desktopWidth}} {
		b.page.MustActivate().MustSetViewport(size.width, 700, 1, false)
		if got := b.page.MustEval(`() => document.documentElement.scrollWidth`).Int(); got > size.width {
			b.t.Errorf("%s is %d px wide on a %s of %d", name, got, size.name, size.width)
		}
		if *screenshots != "" {
			b.page.MustScreenshotFullPage(filepath.Join(*screenshots, name+"-"+size.name+".png"))
		}
	}
}
